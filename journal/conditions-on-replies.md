# The conditions on P5

The brief admits every reply from a recent contact, without conditions. This lists each condition that [the promises](../docs/reference/promises.md#p5-replies-are-admitted) attach, and why it stays. A model went through them.

| Condition | Verdict |
| --- | --- |
| Members' packets fill 4,500 bytes of the queue | Removed. Only outsiders' own packets count ([11.7](bugs/11-7-contact-replies-refused.md)). |
| Outsiders' own packets fill 4,500 bytes | The limit is physical, and its value is a choice. On real processes, a gateway passed one reply of 168 bytes, with its proof, every 6 to 7 s over one hop. Replies that arrive faster fill any queue that P3 allows. This one holds 18 of them, or two minutes, after which a stock client ignores the proof. A larger one would admit a longer burst, and delay each member's packet behind it. |
| Replies take a third of the gateway's airtime | Physical. Each reply also needs its proof and the acknowledgements, so the rate above is under a quarter. |
| A stock client's packet looks like a retry | Added by [19.25](bugs/19-25-stock-retries-crowd-out-replies.md). One of each reply's five packets still passes, and admitting all five lost whole replies. |
| The replies need over 160 s at the duty cycle | The duty cycle is a legal limit on the same rate. The 160 s are a choice like the 4,500 bytes. |
| 32 s of packets to a handheld are unproven, or junk floods it | The information does not exist at the gateway ([11.8](bugs/11-8-junk-blocks-replies.md)). A reply and junk are both random bytes, and one junk packet a second needs twice the channel. |
| A reply link serves three contacts | P3 leaves a gateway 32 links for all its handhelds, and each costs about 500 bytes of airtime every 330 s. The three are a choice within that. |
| The gateway's disk is empty, and it must fetch a replica | It cannot know its contacts sooner, and P4 forbids admitting packets for others. |
| Every copy of the whitelist is lost | The same, until the handheld is heard. |
| The hub drops a reply while the gateway is disconnected | The reply never reaches a gateway, and a Reticulum hub stores nothing. |
| The radio loses a reply, a modem drops it, or an aggregate proof stays behind when its handheld moves | These replies were admitted. A member's retry repairs each. The modem's part is a [known issue](../docs/known-issues.md). |

The limits on [strangers](bugs/11-11-same-size-message.md) are no condition on P5, because a stranger was not contacted.
