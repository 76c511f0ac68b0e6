"""`ridgemesh demo`."""

import asyncio
import secrets
import shlex
import sys
import time
from contextlib import AsyncExitStack
from typing import TYPE_CHECKING

import click

from ridgemesh.cli.output import format_content
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.stored_proof import parse_proof_fields
from ridgemesh.daemon.client import POLL_INTERVAL_S, NodeClient
from ridgemesh.daemon.schema import SendRequest

if TYPE_CHECKING:
    from ridgemesh.testbed.cluster.orchestrator import Cluster

PROOF_TIMEOUT_S = 110


async def _exchange_message(cluster: "Cluster", sender: str, request: SendRequest) -> None:
    """Send `request`, verify its proof, and print the content that the recipient stored."""
    recipient = request["to"]
    if "location" in request:
        request = request | {"fix_time_s": time.time()}
    deadline_s = cluster.scheduler.now_s + PROOF_TIMEOUT_S
    message = await cluster.call_api(sender, lambda client: client.send_message(request))
    message_id = message["message_id"]
    while (proof := message["proof"]) is None:
        await asyncio.sleep(POLL_INTERVAL_S)
        message = await cluster.call_api(sender, lambda client: client.get_outbox_message(message_id))
        if cluster.scheduler.now_s > deadline_s and message["proof"] is None:
            raise click.ClickException(
                f"{sender} -> {recipient}: no proof in {PROOF_TIMEOUT_S} s: {message['pending_reason']}"
            )

    if not cluster.district.is_signed_by(recipient, parse_proof_fields(proof)):
        raise click.ClickException(f"the proof that {sender} holds was not signed by {recipient}")
    inbox = await cluster.call_api(recipient, NodeClient.list_inbox)
    copies = [stored for stored in inbox if stored["message_id"] == message_id]
    if len(copies) != 1:
        raise click.ClickException(f"{recipient} holds {len(copies)} copies of {message_id}, expected 1")
    click.echo(
        f"{sender} -> {recipient}: {format_content(copies[0])}\n"
        f"  {message['status']} after {proof['proven_at_s'] - message['created_at_s']:.1f} s; "
        f"proof verified against {recipient}'s key {proof['public_key'][:16]}\n"
        f"  signature {proof['signature'][:64]}\n"
        f"            {proof['signature'][64:]}"
    )


async def _print_filter_counts(cluster: "Cluster") -> None:
    click.echo("\nBackbone packets at each gateway's filter:")
    for name in cluster.scenario.get_names(Role.GATEWAY):
        status = await cluster.call_api(name, NodeClient.get_status)
        click.echo(
            "  {name}: {received:,} received, {dropped:,} dropped, {admitted:,} admitted; "
            "state {allocated_bytes:,} of {budget_bytes:,} bytes".format_map(
                status["backbone"] | status["state"] | {"name": name}
            )
        )


def _print_usage_hint(cluster: "Cluster") -> None:
    program = shlex.join([sys.executable, "-m", "ridgemesh"] if sys.argv[0].endswith(".py") else sys.argv[:1])
    click.echo(
        "\nalpha and bravo now sweep a segment, with simulated GPS. The console's Search tab shows it.\n"
        "The district runs until Ctrl-C, which also deletes it. In another terminal:\n"
        f"  cd {shlex.quote(str(cluster.directory))}\n"
        f"  {program} send --node alpha --wait base 'Radio check'\n"
        f"  {program} inbox --node base\n"
        f"  {program} segment list --node base\n"
        f"  {program} console --node base\n"
        f"  {program} status --node north"
    )


async def _run_demo(should_keep: bool) -> None:
    from ridgemesh.daemon.tasks import wait_for_stop_signal
    from ridgemesh.testbed.cluster.demo import DEMO_STAGES, DEMO_TOPOLOGY, create_demo_scenario
    from ridgemesh.testbed.cluster.demo_search import start_demo_search
    from ridgemesh.testbed.cluster.run import open_cluster

    scenario = create_demo_scenario(seed=secrets.randbits(128))
    click.echo(
        f"Starting {len(scenario.roles)} node processes on a simulated radio channel:\n\n{DEMO_TOPOLOGY}\n"
    )
    async with open_cluster(scenario) as cluster, AsyncExitStack() as resources:
        click.echo(
            f"Strangers announce {scenario.backbone.announces_per_s:g} times a second on the backbone.\n"
            "The times of the first two messages include the cold start of the mesh.\n"
        )
        for stage in DEMO_STAGES:
            await asyncio.gather(*(_exchange_message(cluster, *message) for message in stage.items()))
        await _print_filter_counts(cluster)
        if should_keep:
            await start_demo_search(cluster, resources)
            # The hint invites Ctrl-C, so it is printed after the signal handlers are installed.
            asyncio.get_running_loop().call_soon(_print_usage_hint, cluster)
            await wait_for_stop_signal()


@click.command("demo")
@click.option("--keep", "should_keep", is_flag=True, help="Leave the district running until Ctrl-C.")
def command(should_keep: bool) -> None:
    """Send messages across a small district of real processes."""
    asyncio.run(_run_demo(should_keep))
