"""Client of the dcfs distributed file system that needs no mount.

    with dcfs.Client("client.toml") as client, client.open("/checkpoint.pt", "wb") as file:
        torch.save(state, file)

Installing the package also registers dcfs:// with fsspec.
"""

from dcfs._client import RENAME_EXCHANGE, RENAME_NOREPLACE, Client, DirectoryEntry, Usage
from dcfs._file import File

__all__ = ["RENAME_EXCHANGE", "RENAME_NOREPLACE", "Client", "DirectoryEntry", "File", "Usage"]
