# open gave ESTALE for a file that was being replaced

- **Found by** the tester of histories (a model).
- **Symptom.** With a round trip of 100 ms, a fifth of the opens of a name that another mount kept replacing by `rename` gave `ESTALE`.
- **Cause.** A renewal between the lookup and the open could allow the purge of the inode, so the open refused one without a link. The kernel repeats the call only once.
- **Fix.** A renewal echoes an orphan mark from before each lookup that is running or ended within 100 ms. The open trusts a lookup that is later than the echoed mark.
- **Cost.** A slow lookup delays purges by up to 3 s. One that takes longer can still give `ESTALE`, after which the kernel and libdcfs repeat the call.
- **Test.** `AFileThatIsReplacedAllTheTimeOpensOverASlowNetwork`.
