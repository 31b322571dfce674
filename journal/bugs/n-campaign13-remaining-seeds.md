# n-campaign13: about 1 in 100 new campaign seeds fails

**Open.** Found by the campaign. From seed 7000000, 110 of about 3,400 seeds failed on 2b49a263. From seed 9100000, 19 of about 2,000 failed on a commit with most of the later fixes.

**How it showed.** Most have `cross_region_peer` or `backbone_duplicate` beside a fallback region: 9100178, 9100214, 9100305, 9100317, 9100392, 9100502, 9100569, 9100595, 9100596, 9101302, 9101467 and 9101942.
Seed 9100523 has `egress_cap`, 9100353, 9101111 and 9101151 lack audio or picture, and 9100061 has `wrong_deletion`. Seeds 9100496 and 9101364 had a status 3 for a whole export.

**Cause.** Not traced for these; [n-outage8](n-outage8-further-delivery-seeds.md) has earlier ones. Only 9101364 has a marked test.

From seed 9500000, 15 of 2,000 failed on 11178573: 9500850 ([n-outage6](n-outage6-saving-in-further-outage-seeds.md), since undone), 9501165 and 9501342 (n-outage10), 9500010, 9501255, 9501275 and 9501849 with one or two frames off air,
9500391, 9501196 and 9501545 with a status 3 for a whole export, 9500720, 9500907, 9501449 and 9501907 short of audio or picture, and 9500123 with `cross_region_peer`.

## The seeds about saving and the export

Replayed on d0705b29, and reduced where the faults are named.

| Seed | Cause | Verdict |
| --- | --- | --- |
| 13000036 | The ended meeting is deleted while its speakers still publish. A restore had restarted their servers, so the wait for 5 s without chunks did not refuse. The spools then discard their chunks, as designed. | `liveness_backlog` is a false alarm. |
| 11400167 | One server has the only copy of 91 unsaved chunks. A flipped bit destroys them, and the speaker's disk is reverted. | Exit status 1 is true. The checker expects 0 or 3 if every saved chunk is there. |
| 13001865 | All regions lose power three times, and commands cannot be dated. The export names what it withholds. | As promise 6 states. |
| 13001312 | A full disk refuses the replacement of a provisional file, and a power loss undoes its removal. The checker has already withdrawn that epoch. With a synced truncation the seed passes; that was not kept, since the file can be the only copy. | J-13 |
| 13001860, 13000337 | As before | J-13 and n-campaign11 |
| 11000515 | As in [closing records](../decisions/closing-records.md#results) | A false 3 |
| 13000985 | It needs 16 faults, among them the restart of six of seven servers. The programme lacks one key frame from 0.2 s after the last returns, which the speaker's file has. | Not traced further |

**Simulated,** 700 seeds from 35,000,001 on a16b95e0, judged only for the export's status, off-air media, lost or unsaved chunks and deletions. One failed: 35000544, with the restore and the absent speaker of n-campaign11. None had a false 0 or a false 3.
