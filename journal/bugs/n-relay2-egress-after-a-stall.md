# n-relay2: egress over the floor on an overloaded machine

**Found by** `promisetest`, in one run: up to 1.8% over the floor. That run did not repeat, so its cause is not proven. There are two.

**The measurement, fixed.** The recorder dated a packet when its goroutine handled it, so a stall of the test process moved bytes into a later window. It now uses the
kernel's receive time for UDP, with the same limits. TCP is dated as before. Seven runs on real processes recorded both times, at a load average of about 450 on 32 cores.
The earlier method was up to 7 points of the floor higher in the same second. By the kernel's times no window exceeded 89%, also with servers stopped
repeatedly for up to 0.6 s. `TestStallOfTheRecorderMovesNoEgress` fails with the earlier method.

**The sender, fixed.** A cell debits a packet before the driver sends its batch of up to 256. If the thread stalls in between, those bytes leave in a window that has not paid
for them. In the model of three servers that spend all that they may, a full batch on each gives 97.2% of the floor. With full batches in two cells of each it is 100.7%.
On default settings a server uses a second cell only above 7,500 attendees in a region of three. This has not been seen on real processes.

**What was tried.** A budget that debits its last slot again after a gap of 200 ms passes the model. But a cell cannot tell whether those bytes left before the stall, and they mostly did.
After a pause of all servers of 1,200 simulated attendees, audio in the second to fifth second was 8%, 47%, 54% and 83% instead of 40%, 83%, 92% and 99%.
A clock reading before the system call would narrow the interval but not close it, as in n-promises1.

**Fix.** After a stall, a cell debits again only what it spent in its last grant of 5 ms, up to one batch. A pause of all servers of 800 pages has the same audio with and without that.

**Tests.** `TestCapHoldsIfOneCellOfEachServerStallsWithAFullSendBatch`. `TestCapHoldsIfTwoCellsOfEachServerStallWithFullSendBatches`.
