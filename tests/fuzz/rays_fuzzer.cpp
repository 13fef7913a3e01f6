// Any rays are traced as a worker would trace them, and every one is accounted for. They go round
// between two workers that each hold some of the regions, so what one writes the other must read.
// An input's first byte chooses the scene, since only a cut prototype gives rays their trailers.

#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "protocol/wire/ray_record.h"
#include "worker/scene/scene_memory.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry::fuzz {
namespace {

constexpr uint8_t kScenes = 2;
constexpr int kMostTurns = 8;
constexpr size_t kSeedRays = 4;

LoadedJob load_job(const Specimen& specimen, SceneMemory& memory) {
  const auto index = std::make_shared<SceneIndex>(specimen.blobs.read(specimen.index), "index");
  const auto load = [&](const BlobId& id) { return specimen.blobs.read(id); };
  return {.scene = memory.load(index),
          .frame = std::make_shared<Frame>(index, specimen.shot, load)};
}

const LoadedJob& loaded_job(uint8_t choice) {
  static SceneMemory whole_memory(sound_specimen().blobs, {64 * kMegabyte, 1});
  static SceneMemory cut_memory(cut_specimen().blobs, {64 * kMegabyte, 1});
  static const std::array<LoadedJob, kScenes> jobs{load_job(sound_specimen(), whole_memory),
                                                   load_job(cut_specimen(), cut_memory)};
  return jobs[choice % kScenes];
}

// Returns the rays for the other worker.
Bytes take_turn(const LoadedJob& job, WorkerNumber worker, const Bundle& bundle) {
  Routes routes;
  for (size_t region = 0; region < job.scene->index->regions().size(); ++region) {
    routes.workers.push_back(region % 2);
    routes.replicas.emplace_back();
  }
  const TraceOutput output = BundleTracer(job, worker).trace({&bundle, 1}, routes, nullptr);
  FERRY_ASSERT(!output.error_is_final);  // A wrong ray must not fail the job.
  Bytes onward;
  output.runs.for_each_run([&](WorkerNumber, const Run& run) {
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
  ByteReader reader(input);
  const LoadedJob& job = loaded_job(reader.get<uint8_t>());
  Bytes rays = copy_of(reader.rest());
  for (int turn = 0; turn < kMostTurns && !rays.empty(); ++turn)
    rays = take_turn(job, turn % 2, bundle_of(rays));
}

// What worker 1 really sends to worker 0, at first and in answer to that worker's rays.
Bytes sound_rays(const LoadedJob& job) {
  const PixelRect tile = job.frame->shot.window();
  Bytes sent = take_turn(job, 1, {{}, {tile, 0, 1, 0, static_cast<uint32_t>(tile.area())}});
  append(sent, take_turn(job, 1, bundle_of(take_turn(job, 0, bundle_of(sent)))));
  return sent;
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (uint8_t choice = 0; choice < kScenes; ++choice) {
    const Bytes sent = sound_rays(loaded_job(choice));
    for (ByteReader reader(sent); !reader.empty();) {
      const size_t bytes = RayRecord::measure(reader.rest(), kSeedRays * kTypicalRayBytes).bytes;
      append(all.emplace_back(1, choice), reader.take(bytes));
    }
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
