# C7: one start with a wrong clock disconnected the head office

Found by the tester of the network. With its clock 400 days ahead, the head office renewed its own certificate, which was then
not valid for 35 days. After the clock's correction no renewal was due, and one that expires earlier was refused.

`CertificateRenewer` now also renews a certificate that is not yet valid, and accepts the earlier expiry then.
`EnrolmentIT.headOfficeRenewsACertificateThatItIssuedUnderAWrongClock` shows it. There is no cost.

The tester of the operator's tools then broke that fix: a head office that started 4 years behind issued itself a certificate that was
expired after the correction, and the next check was an hour later. Only a failed renewal now delays the next check, so the
certificate is read every 5 s. `EnrolmentIT.runningHeadOfficeRenewsACertificateThatHasBecomeDue` shows it.
