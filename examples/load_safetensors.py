"""Loads a safetensors file by mapping it on a mount, and by batched reads straight into the tensors.

DCFS_CONFIG=client.toml python load_safetensors.py MOUNT_POINT /model.safetensors
"""

import json
import os
import sys

import dcfs
import safetensors.torch
import torch

DATA_TYPES = {"F32": torch.float32, "F16": torch.float16, "BF16": torch.bfloat16, "I64": torch.int64}


def load_tensors(client: dcfs.Client, path: str) -> dict[str, torch.Tensor]:
    with client.open_raw(path, os.O_RDONLY | os.O_DIRECT) as file:
        header_size = int.from_bytes(file.read(8), "little")
        header = json.loads(file.read(header_size))
        header.pop("__metadata__", None)
        tensors, requests = {}, []
        for name, entry in header.items():
            tensors[name] = torch.empty(entry["shape"], dtype=DATA_TYPES[entry["dtype"]])
            buffer = tensors[name].view(-1).view(torch.uint8).numpy()
            requests.append((file, buffer, file.tell() + entry["data_offsets"][0]))
        if client.read_batch(requests) != [buffer.nbytes for _, buffer, _ in requests]:
            raise EOFError(f"{path} is truncated")
        return tensors


def main(mount_point: str, path: str) -> None:
    state = torch.nn.Transformer(batch_first=True).to(torch.bfloat16).state_dict()
    with dcfs.Client() as client:
        with client.open(path, "wb") as file:
            file.write(safetensors.torch.save(state))
        for loaded in (safetensors.torch.load_file(f"{mount_point}/{path}"), load_tensors(client, path)):
            torch.testing.assert_close(loaded, state, rtol=0, atol=0)
            print(f"{len(loaded)} tensors are equal")


if __name__ == "__main__":
    main(*sys.argv[1:])
