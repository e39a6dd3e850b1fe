# N10: a standby's promotion halted the office after a certificate renewal

**Found by** a tester of the operator's tools, with the agents' clocks 91 days ahead. Release 0.4.0 has it too.

**How it showed.** The agent renewed its certificate, and was not restarted. After "Promote a standby" it halted with "this can be a copy of the office", and named its own directory twice.

**Cause.** The inode and the status time of `office.key` identify the office's directory. A renewal replaced all three TLS files, also the unchanged key.

**Fix.** A renewal writes only the certificate. No other job of a running agent writes the key.

**Test.** `EnrolmentIT.admitsAndRenewsTheCertificateOfAnOfficeThatWasOfflineForAYear` compares the key file's identity.
