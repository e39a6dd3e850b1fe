# C7: one start with a wrong clock disconnected the head office

Found by the tester of the network. With its clock 400 days ahead, the head office renewed its own certificate, which was then
not valid for 35 days. After the clock's correction no renewal was due, and one that expires earlier was refused.

`CertificateRenewer` now also renews a certificate that is not yet valid, and accepts the earlier expiry then.
`EnrolmentIT.headOfficeRenewsACertificateThatItIssuedUnderAWrongClock` shows it. There is no cost.
