# A13: a fast clock kept a speaker on air

**Found by** a tester (a model) of the previous round.

**Symptom.** In a partition, a move on stage by a region 20 s ahead beat a later move backstage.

**Cause.** A clock based on the calendar ordered the commands.

**Fix.** Since 3e9d211 the order is causal, and off air wins among concurrent commands.

**Test.** `TestOffAirWinsAmongConcurrentCommands`. On real processes, 0 frames were heard after the last command.

**Cost.** After a partition, a producer may have to bring a speaker on stage again.
