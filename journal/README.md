# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Entries describe the code of their time; the [manual](../docs/index.md) describes today's.
[bugs/](bugs) has one file for each bug, with its cause, its test and the cost of its fix.

| Decision | Entries |
| --- | --- |
| What to measure, and how | [where-the-time-goes](where-the-time-goes.md), [baseline](baseline.md), [field-model](field-model.md), [simulator-speed](simulator-speed.md), [process-cluster](process-cluster.md), [promise-checker](promise-checker.md), [region](region.md), [region-limits](region-limits.md), [fuzzing](fuzzing.md) |
| Formats and code | [formats](formats.md), [traffic-classes](traffic-classes.md), [releases](releases.md), [code-structure](code-structure.md), [validation-and-http](validation-and-http.md), [text-compression](text-compression.md) |
| Channel access on one frequency | [contention](contention.md), [contention-model](contention-model.md), [contention-recovery](contention-recovery.md), [busy-channel](busy-channel.md), [overload](overload.md), [late-backlog](late-backlog.md), [needless-control](needless-control.md), [emergency-windows](emergency-windows.md), [emergency-latency](emergency-latency.md), [bursts-and-large-trees](bursts-and-large-trees.md), [starved-links](starved-links.md), [dense-stability](dense-stability.md), [dense-turns](dense-turns.md), [capacity-cost-of-0-5-0](capacity-cost-of-0-5-0.md) |
| Schedules on one frequency, which lost | [channel-schedule](channel-schedule.md), [field-schedule](field-schedule.md), [schedule-repair](schedule-repair.md), [schedule-robustness](schedule-robustness.md), [direct-slots](direct-slots.md), [study-on-demand-grants](study-on-demand-grants.md), [study-slot-reservation](study-slot-reservation.md), [earlier-runs](earlier-runs.md) |
| Cells on several frequencies | [scheduled-cells](scheduled-cells.md), [cell-scheduler](cell-scheduler.md), [cell-deadlines](cell-deadlines.md), [cell-overload](cell-overload.md), [measured-traffic](measured-traffic.md), [aligned-cells](aligned-cells.md), [loss-by-length](loss-by-length.md), [capacity-on-unseen-districts](capacity-on-unseen-districts.md), [final-figures](final-figures.md), [cell-planning](cell-planning.md), [cells-by-default](cells-by-default.md), [frequencies](frequencies.md), [sx126x](sx126x.md), [study-scheduled-cells](study-scheduled-cells.md); the studies that lost: [study-fewer-bytes](study-fewer-bytes.md), [study-frequency-contention](study-frequency-contention.md) |
| Routing | [radio-routing](radio-routing.md), [field-routing](field-routing.md), [routing-headroom](routing-headroom.md), [sequence-numbers](sequence-numbers.md), [peer-time](peer-time.md), [radio-replay-protection](radio-replay-protection.md) |
| Modems and sites | [modems](modems.md), [modem-backlog](modem-backlog.md), [duty-cycle](duty-cycle.md), [tnc-encapsulation](tnc-encapsulation.md), [site-planning](site-planning.md) |
| The gateway | [boundary-filter](boundary-filter.md), [object-memory](object-memory.md), [conditions-on-replies](conditions-on-replies.md), [overload-admission](overload-admission.md), [two-way-progress](two-way-progress.md), [evicted-copies](evicted-copies.md), [gateway-failover](gateway-failover.md), [handheld-paths](handheld-paths.md), [fault-recovery](fault-recovery.md) |
| The backbone | [uplink-session](uplink-session.md), [hub-federation](hub-federation.md), [frozen-hub](frozen-hub.md), [hub-at-scale](hub-at-scale.md), [member-tag-replay](member-tag-replay.md), [announce-pacing](announce-pacing.md), [announce-airtime](announce-airtime.md) |
| Outsiders | [outsider-airtime](outsider-airtime.md), [outsider-replies](outsider-replies.md) |
| Envelopes, proofs and storage | [member-envelope](member-envelope.md), [aggregate-proofs](aggregate-proofs.md), [shared-proofs](shared-proofs.md), [end-to-end-retries](end-to-end-retries.md), [order-and-clocks](order-and-clocks.md), [database-recovery](database-recovery.md) |
| The incident | [command](command.md), [incident-log](incident-log.md), [command-log](command-log.md), [command-cost](command-cost.md), [incident-record](incident-record.md), [sos](sos.md), [versioned-records](versioned-records.md), [notices](notices.md), [field-work](field-work.md), [group-broadcast](group-broadcast.md), [large-groups](large-groups.md), [command-regressions](command-regressions.md) |
| Dead zones | [dead-zones](dead-zones.md), [dead-zones-in-cells](dead-zones-in-cells.md) |
| The search | [track-reports](track-reports.md), [segments](segments.md), [live-feeds](live-feeds.md), [two-day-trial](two-day-trial.md) |
| Membership | [certificates](certificates.md), [certificates-by-default](certificates-by-default.md), [key-replacement](key-replacement.md), [forks-and-duplicates](forks-and-duplicates.md), [update-channel](update-channel.md) |
| Operation | [diagnosis](diagnosis.md), [failure-visibility](failure-visibility.md), [first-use](first-use.md), [phone-https](phone-https.md) |
| Independent checks | [independent-check](independent-check.md), [independent-check-field](independent-check-field.md), [independent-check-contention](independent-check-contention.md), [independent-check-restructured](independent-check-restructured.md), [independent-check-storage-and-emergencies](independent-check-storage-and-emergencies.md), [independent-check-final](independent-check-final.md), [independent-check-release](independent-check-release.md), [earlier-reproductions](earlier-reproductions.md), [changed-tests](changed-tests.md) |
