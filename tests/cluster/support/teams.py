"""Mounts with team credentials."""

import pytest


def mount_as_team(cluster, name, *arguments):
    """Returns the mount point and the configuration of a new credential."""
    config = cluster.directory / name / "client.toml"
    cluster.run_client_command("credential create", name, "--dir", config.parent, *arguments)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "config", config)
        return cluster.mount(), config
