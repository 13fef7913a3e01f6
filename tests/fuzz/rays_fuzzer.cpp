// Any rays are traced as a worker would trace them, and every one is accounted for. They go round
// between two workers that each hold some of the regions, so what one writes the other must read.

#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "protocol/wire/ray_record.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::fuzz {
namespace {

constexpr int kMostTurns = 8;
constexpr size_t kSeedRays = 4;

const LoadedJob& loaded_job() {
  const Specimen& specimen = sound_specimen();
  static SceneMemory memory(specimen.blobs, {64 * kMegabyte, 1});
  static const LoadedJob job = [&] {
    const auto index = std::make_shared<SceneIndex>(specimen.blobs.read(specimen.index), "index");
    Routes routes;
    for (size_t region = 0; region < index->regions().size(); ++region) {
      routes.workers.push_back(region % 2);
      routes.replicas.emplace_back();
    }
    const auto load = [&](const BlobId& id) { return specimen.blobs.read(id); };
    return LoadedJob{.scene = memory.load(index),
                     .frame = std::make_shared<Frame>(index, specimen.shot, load),
                     .routes = std::make_shared<Routes>(routes)};
  }();
  return job;
}

// Returns the rays for the other worker.
Bytes take_turn(WorkerNumber worker, const Bundle& bundle) {
  const LoadedJob& job = loaded_job();
  const TraceOutput output = BundleTracer(job, worker).trace({&bundle, 1}, *job.routes, nullptr);
  FERRY_ASSERT(!output.error_is_final);  // A wrong ray must not fail the job.
  Bytes onward;
  output.post.for_each_run([&](WorkerNumber, const Run& run) {
    if (run.kind == RunKind::kRays) append(onward, run.records);
  });
  return onward;
}

Bundle bundle_of(ByteView records) {
  Bundle bundle;
  bundle.add({}, records, RayRecord::measure(records, records.size()).rays);
  return bundle;
}

void attempt(ByteView input) {
  Bytes rays = copy_of(input);
  for (int turn = 0; turn < kMostTurns && !rays.empty(); ++turn)
    rays = take_turn(turn % 2, bundle_of(rays));
}

// What worker 1 really sends to worker 0.
std::vector<Bytes> seeds() {
  const PixelRect tile = loaded_job().frame->shot.window();
  const Bytes sent = take_turn(1, {{}, {tile, 0, 1, 0, static_cast<uint32_t>(tile.area())}});
  std::vector<Bytes> all;
  for (ByteReader reader(sent); !reader.empty();) {
    const size_t bytes = RayRecord::measure(reader.rest(), kSeedRays * kTypicalRayBytes).bytes;
    all.push_back(copy_of(reader.take(bytes)));
  }
  return all;
}

// Records are not aligned.
void mutate(Bytes& input, Random& random) {
  const uint32_t word = awkward_word(random);
  if (input.size() >= sizeof word)
    std::memcpy(&input[random.below(input.size() - sizeof word + 1)], &word, sizeof word);
}

}  // namespace

const Target kTarget{attempt, seeds, mutate};

}  // namespace ferry::fuzz
