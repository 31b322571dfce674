# Runs behind some known issues

| ID | Runs |
| --- | --- |
| n-stalls1 | Main video was 2 s and 21 s late in two of five [runs on machines](climb-on-machines.md#the-pause-of-all-servers). |
| n-fallback2 | It showed in 1 of 30 random workloads that have a fallback region. |
| n-campaign9 | It showed in 1 of 2,000 simulated seeds, which now passes. |
| n-office2 | It showed in 2 of 34 simulated seeds, and not in the latest 40. |
| n-office3 | The latest simulated run did not show it. |
