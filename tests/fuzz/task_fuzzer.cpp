// Any task of a bake, with any chunk, is refused or gives blobs and a part.

#include "bake/source_chunk.h"
#include "fuzz/fuzzer.h"
#include "simulator/toy_scene.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

constexpr uint64_t kLentMemory = 32 * kMegabyte;

// As a client would that meant to send this chunk.
void put_right(BakeTask& task, const Bytes& chunk) {
  if (task.is_image()) {
    task.digest = BlobId::of(chunk);
    return;
  }
  ChunkDecoder decoder(task.most_records);
  decoder.decode(chunk);
  task.digest = decoder.digest().sum;
  task.items = decoder.digest().counts;
}

void attempt(ByteView input) {
  ByteReader reader(input);
  auto claimed = reader.get<BakeTask>();
  const Bytes chunk = copy_of(reader.rest());
  put_right(claimed, chunk);
  const BakeTask task = BakeTask::decode(claimed.encoded());
  if (task.memory() > kLentMemory) throw BadInput("no worker would take it");
  simulator::BlobShelf blobs;
  const ScenePart part = run_task(
      task, 1, [&](size_t) { return chunk; }, blobs);
  for (const BlobId& id : blobs_of(decode_part(encode_part(part), "the part")))
    FERRY_ASSERT(blobs.all().contains(id));
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const simulator::ToyTask& toy : simulator::toy_source().tasks) {
    if (toy.chunks.size() == 1)
      append(inputs.emplace_back(copy_of(toy.task.encoded())), toy.chunks[0]);
  }
  return inputs;
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_word};

}  // namespace ferry::fuzz
