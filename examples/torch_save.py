"""Publishes a checkpoint atomically and loads it: DCFS_CONFIG=client.toml python torch_save.py /model.pt"""

import sys

import dcfs
import fsspec
import torch


def main(path: str) -> None:
    state = torch.nn.Transformer(d_model=256, batch_first=True).state_dict()
    with dcfs.Client() as client:
        with client.open(f"{path}.partial", "wb") as file:
            torch.save(state, file)
        client.rename(f"{path}.partial", path)

    with fsspec.open(f"dcfs://{path}") as file:
        loaded = torch.load(file)
    torch.testing.assert_close(loaded, state, rtol=0, atol=0)
    print(f"{len(state)} tensors are equal")


if __name__ == "__main__":
    main(sys.argv[1])
