"""Feeds a DataLoader from tar shards: DCFS_CONFIG=client.toml python data_loader.py /shards"""

import io
import sys
import tarfile
from collections.abc import Iterator

import dcfs
import torch
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

SHARD_COUNT = 8
SAMPLES_PER_SHARD = 64
SHAPE = (3, 224, 224)


def make_image(sample_id: int) -> torch.Tensor:
    return torch.randint(256, SHAPE, dtype=torch.uint8, generator=torch.Generator().manual_seed(sample_id))


def write_shard(client: dcfs.Client, path: str, sample_ids: range) -> None:
    with client.open(path, "wb") as file, tarfile.open(fileobj=file, mode="w") as archive:
        for sample_id in sample_ids:
            data = make_image(sample_id).numpy().tobytes()
            member = tarfile.TarInfo(str(sample_id))
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))


class TarDataset(IterableDataset):  # type: ignore[misc]
    """Each worker process reads its own shards. The client connects again in each of them."""

    def __init__(self, client: dcfs.Client, paths: list[str]) -> None:
        self.client = client
        self.paths = paths

    def __iter__(self) -> Iterator[tuple[int, torch.Tensor]]:
        worker = get_worker_info()
        for path in self.paths[worker.id :: worker.num_workers] if worker else self.paths:
            with self.client.open(path) as file, tarfile.open(fileobj=file, mode="r:") as archive:
                for member in archive:
                    if contents := archive.extractfile(member):
                        image = torch.frombuffer(bytearray(contents.read()), dtype=torch.uint8)
                        yield int(member.name), image.view(SHAPE)


def main(directory: str) -> None:
    with dcfs.Client() as client:
        client.makedirs(directory, exist_ok=True)
        paths = [f"{directory}/shard-{index}.tar" for index in range(SHARD_COUNT)]
        for index, path in enumerate(paths):
            write_shard(client, path, range(index * SAMPLES_PER_SHARD, (index + 1) * SAMPLES_PER_SHARD))

        loader = DataLoader(TarDataset(client, paths), batch_size=16, num_workers=4)
        for epoch in range(2):
            seen_ids = []
            for sample_ids, images in loader:
                seen_ids += sample_ids.tolist()
                assert torch.equal(images, torch.stack([make_image(int(sample_id)) for sample_id in sample_ids]))
            assert sorted(seen_ids) == list(range(SHARD_COUNT * SAMPLES_PER_SHARD))
            print(f"epoch {epoch}: {len(seen_ids)} samples are equal")


if __name__ == "__main__":
    main(sys.argv[1])
