"""A node's status in the Prometheus text format. Every number in the status becomes a metric."""

import re
from collections.abc import Iterable
from typing import Any

from prometheus_client import CollectorRegistry, Metric, generate_latest
from prometheus_client.registry import Collector

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

# The keys of these objects become values of a label instead of parts of a metric's name.
_LABEL_NAMES = {"drops": "reason", "pending_reasons": "reason", "tables": "table", "whitelist": "table"}


class _StatusCollector(Collector):
    def __init__(self, status: dict[str, Any]) -> None:
        self._metrics: dict[str, Metric] = {}
        self._add_value(1, ("info",), {key: status[key] or "" for key in ("call_sign", "role", "address")})
        self._add_value(status, (), {})

    def collect(self) -> Iterable[Metric]:
        return self._metrics.values()

    def _add_value(self, value: object, path: tuple[str, ...], labels: dict[str, str]) -> None:
        if isinstance(value, int | float):
            name = re.sub(r"[^a-zA-Z0-9]", "_", "_".join(("ridgemesh", *path)))
            metric = self._metrics.setdefault(
                name, Metric(name, f"Status field {'.'.join(path)}.", "unknown")
            )
            metric.add_sample(name, labels, value)
        elif isinstance(value, dict):
            label_name = _LABEL_NAMES.get(path[-1]) if path and not labels else None
            for key, item in value.items():
                if label_name:
                    self._add_value(item, path, {label_name: str(key)})
                elif key not in labels:
                    self._add_value(item, (*path, str(key)), labels)
        elif isinstance(value, list):
            self._add_value(len(value), (*path, "length"), labels)
            for item in value:
                if isinstance(item, dict) and "short_address" in item:
                    self._add_value(item, path, labels | {"short_address": str(item["short_address"])})


def format_metrics(status: dict[str, Any]) -> bytes:
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    return generate_latest(registry)
