# Libraries for validation and HTTP

## Problem

API requests, `config.toml` and scenario files each had a hand-written validator. The HTTP server overrode three methods
of microdot. An idle node should stay near 20 MB, so each library was judged by its memory too.

## Measurements

Growth of PSS when a process that has imported the daemon and the handheld role imports one more library (Python 3.11):

| Library | Modules | PSS |
| --- | --- | --- |
| `msgspec` 0.23 | 19 | 0.8 MB |
| `aiohttp.web` | 151 | 12.9 MB |

PSS of idle nodes started by `ridgemesh run`, from `benchmarks/idle_node.py`. Each column is one run of 18 processes on a
busy machine, and the second includes other changes of the same hour.

| Role | Before | With msgspec |
| --- | --- | --- |
| relay | 18.3 MB | 19.3 MB |
| gateway | 20.4 MB | 21.4 MB |
| handheld | 22.1 MB | 23.3 MB |
| coordinator | 22.2 MB | 23.4 MB |

## Validation: msgspec

- msgspec's errors give a path and one violated limit, but no value. `node/validation.py` follows the path through the
  input and the type, and gives the field, its value and the whole range.
- JSON is still decoded by `json`, which accepts NaN, so that the error can name the field that holds it.
- Requests are TypedDicts, because clients already build those. msgspec ignores their unknown keys, so the API checks the names.
- Rules that relate several fields, such as a link to an unknown node, remain code.
- The first schema had `Literal[1]` for a scenario's format, and so refused `1.0`, which the old reader took. Rewriting sample
  files in other spellings found that, a role with spaces around it, and coordinates in scientific notation. All are read now.
  A quoted number in `config.toml` is still refused by name.

## HTTP: microdot stays

aiohttp was not built, because its import alone adds 11 MB of private memory to every node. microdot's own means do not
replace the overrides either. In version 2.8.2 it prints a traceback before it calls an exception handler and for each
malformed request. A status handler does not get the reason given to `abort`. It limits neither connections, nor time, nor
the total size of a request's head. The limits therefore moved to `bounded_server.py`, apart from routing and authentication.
