import asyncio
import json

import pytest
from support.cluster_scenarios import create_document
from support.processes import run_command

from ridgemesh.crypto.stored_proof import parse_proof_fields
from ridgemesh.daemon.client import NodeClient
from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.model import parse_scenario


@pytest.mark.slow
def test_send_command_prints_a_coordinators_verifiable_proof():
    document = create_document(999)
    document["radio"] = document["radio"] | {"bitrate_bps": 100_000, "preamble_s": 0.005, "latency_s": 0.01}

    async def send_texts():
        async with open_cluster(parse_scenario(document)) as cluster:
            await cluster.call_api("team", NodeClient.get_status)  # Waits until the node has started.
            options = "Copy", "--wait", "--json", "--node", cluster.directories["team"]
            results = [
                await asyncio.to_thread(run_command, "send", *arguments, *options)
                for arguments in (["base"], ["command"], ["base", "--emergency"])
            ]
            assert [result.stderr for result in results if result.returncode] == []
            return cluster.district, [json.loads(result.stdout)["proof"] for result in results]

    district, proofs = asyncio.run(send_texts())
    schemes = [(proof.get("scheme"), proof.get("cosigned")) for proof in proofs]
    assert schemes == [("bls12381", [])] * 3
    assert all(district.is_signed_by(proof["call_sign"], parse_proof_fields(proof)) for proof in proofs)
