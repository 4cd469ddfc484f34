# A stat waited for all of a long append

**Found by** the mount tester (a model).

**Symptom.** During one `O_APPEND` write that took minutes, `stat` on another mount gave `EIO` after 25 s, and the writer was fenced after
2 minutes. Once timeouts measured only a lack of progress, the `stat` still waited for the whole call.

**Cause.** The append holds the end of the file, and a request to commit waited for that hold like a recall. The lease also counted as idle
meanwhile, which turned the request into a recall, and nothing limited how much of the append was buffered. If the buffered part of any
writer took over 25 s, the client also repeated its query, which then waited for the next part, for as long as the writer went on.

**Fix.** A request to commit does not wait for the hold of a call that has certainly not returned. A held lease is not idle, and such a
call is paced like any other write. Each repetition of a query to a shard that answers renewals waits twice as long.

**Cost.** `stat` can show the size after a part of an append.

**Tests.** `LongAppendTest`.
