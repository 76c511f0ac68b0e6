# SOS and group messages as notices

## Problem

An SOS goes to several coordinators and is later acknowledged or cancelled. A call-out goes to up to 600 members.
Each copy needs its own proof, and the copies and updates must be tied together, although messages arrive in any order
and nodes restart between them.

## Options

Only the last was built. The sizes are counted from the formats, not measured on the radio.

| Option | Added to a message | Why not |
| --- | --- | --- |
| A text convention, such as `SOS 3fa91c02b7e4 46.55832,7.83521` | 33 bytes before compression | A typed text could act as a command, and a text would no longer stay text. |
| An emergency text plus a separate location report | a second envelope and proof: 88 bytes | One half can arrive without the other. Message ids differ by recipient, so coordinators have no common id to acknowledge. |
| A new record type with a kind and a shared 6-byte id | 7 bytes, and 12 more for a position and its age | Chosen. An SOS with a position is a 33-byte envelope, and its acknowledgement 21. |

## State is derived

There is no table of alert states. An SOS is acknowledged if an acknowledgement with its id is in the inbox or outbox,
and cancelled if its own sender's cancellation is. A state table would need a second write in the same commit and a
special case for a cancellation that overtakes its SOS, which one lost packet causes.

Conversations and newest positions do have a summary table, because deriving them would read every correspondent's
messages at each refresh. Triggers keep it in the message's commit.

## Wrong guesses

- The first call-out banner listed unread call-outs. A conversation that was open on an unattended screen marked them
  read, which would have silenced the alarm. Call-outs and emergency messages now stay until a person dismisses them.
- The SOS position first took the submission time of the last location report as its fix time. A report of an old fix
  then looked fresh. The outbox now stores the fix's age, and the SOS carries it.
- A call-out to everyone made 600 conversations the most recent ones. Sent group messages no longer reorder the list.
