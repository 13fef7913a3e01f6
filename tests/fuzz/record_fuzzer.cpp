// The small binary formats, each read alone: far faster than the wire's fuzzer can reach them.

#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"
#include "protocol/wire/ray_batch.h"
#include "protocol/wire/ray_record.h"
#include "store/tile_state.h"

namespace ferry::fuzz {
namespace {

enum Kind : uint32_t { kTileState, kRuns, kPart, kKinds };

// This shot asks for every part of the film.
const Shot kFuzzedShot{
    .width = 3,
    .height = 2,
    .aovs = {.cryptomatte = true, .closest_normal = true, .closest_depth = true, .deep = true}};

TileSums small_tile() { return {kFuzzedShot.window(), FilmLayout(kFuzzedShot)}; }

// It is added to itself, as a keeper adds a unit to a state.
void read_tile_state(ByteView body) {
  Bytes state = copy_of(body);
  put(state, hash_bytes(body));
  if (!check_tile_state(state)) return;
  TileSums sums = small_tile();
  add_tile_state(state, sums);
  add_tile_state(state, sums);
  encode_tile_state({}, sums);
  static const FilmLayout layout(kFuzzedShot);
  static Image image = header_of_both(kFuzzedShot, {}).blank(sums.rect());
  develop(layout, sums, 1, image);
  for (const std::string& layer : sums.parts().layers())
    sums.parts().proof(layer, {sums.rect(), 2}, 1);
}

// The inbox measures what a tracer will read, so the two must agree.
void read_rays(ByteView records) {
  const RayRecord::Extent extent = RayRecord::measure(records, records.size());
  size_t rays = 0;
  CarriedInstances carried;
  for (ByteReader reader(records); !reader.empty(); ++rays) {
    PathRay path;
    ShadowRay shadow;
    Hit hit;
    RayRecord::is_shadow(reader) ? RayRecord::read(reader, shadow, carried)
                                 : RayRecord::read(reader, path, hit, carried);
  }
  FERRY_ASSERT(extent.bytes == records.size() && extent.rays == rays);
}

constexpr uint32_t kClampedJob = 1;

void read_runs(ByteView runs) {
  TileSums sums = small_tile();
  SplitSamples samples(IndirectClamp(Shot{.clamp = 1}), sums.rect().area(), 0, 2);
  for (ByteReader reader(runs); !reader.empty();) {
    const Run run = Run::read(reader);
    if (run.kind == RunKind::kRays) {
      read_rays(run.records);
    } else {
      add_results(run.records, 0, sums, {}, run.ticket.job == kClampedJob ? &samples : nullptr);
    }
  }
}

// A coordinator makes an index of what its workers send.
void read_part(ByteView part) {
  const SceneIndex index(encode_index({decode_part(copy_of(part), "the part"), {}, {{"a", "{}"}}}),
                         "the index");
}

void attempt(ByteView input) {
  ByteReader reader(input);
  switch (reader.get<uint32_t>() % kKinds) {
    case kTileState: return read_tile_state(reader.rest());
    case kRuns: return read_runs(reader.rest());
    default: return read_part(reader.rest());
  }
}

Bytes sound_tile_state() {
  TileSums sums = small_tile();
  FilmLayout(Shot{}).add_light({{1, -2, 1e20f}}, sums.at({1, 1}));
  sums.parts().add_hit({1, 1}, {.depth = 2, .object = 7});
  Bytes state = encode_tile_state({1, 2, 3}, sums);
  state.resize(state.size() - sizeof(uint64_t));
  return state;
}

Bytes sound_runs() {
  Bytes rays;
  RayRecord::write(rays, PathRay{}, Hit{}, Cursor{1, 2});
  RayRecord::write(rays, PathRay{.bounce = 1},
                   Hit{.distance = 1, .site = 70'000, .kind = Hit::Kind::kPrimitive}, Cursor{});
  RayRecord::write(rays, ShadowRay{.distance = 1}, Cursor{3});
  const CarriedInstance instance{.id = 4};
  const Errands errands = {{.site = 7, .entry = 1, .place = 5},
                           {.site = 3, .clear = 2, .depth = 1}};
  RayRecord::write(rays, PathRay{.bounce = 2},
                   Hit{.distance = 1, .site = 6, .kind = Hit::Kind::kPrimitive},
                   Cursor{.site = 7, .own_instance = 8}, {&instance, errands});
  RayRecord::write(rays, ShadowRay{}, Cursor{9}, {nullptr, errands});
  ResultMerger merger(kFuzzedShot);
  merger.add_first_hit({1, 1}, {.depth = 2, .object = 7});
  merger.add_light({1, 1}, {{1, 2, 3}});
  Bytes results;
  merger.take(results);
  Bytes runs;
  Run{{}, RunKind::kRays, rays}.write(runs);
  Run{{}, RunKind::kResults, results}.write(runs);
  ResultMerger clamped(Shot{.clamp = 1});
  clamped.add_light({1, 1}, {.color = {1, 2, 3}, .clamped_sample = 2});
  results.clear();
  clamped.take(results);
  Run{{kClampedJob}, RunKind::kResults, results}.write(runs);
  return runs;
}

Bytes sound_part() {
  const Box box{{0, 0, 0}, {1, 1, 1}};
  const Box another{{2, 0, 0}, {3, 1, 1}};
  return encode_part({{{.boxes = {box, another}, .assets = {1}}, {.prototype = 2, .boxes = {box}}},
                      {{.key = 1, .kind = AssetKind::kMask}},
                      {EmissiveTriangle{}}});
}

std::vector<Bytes> seeds() {
  const std::array<Bytes, kKinds> records{sound_tile_state(), sound_runs(), sound_part()};
  std::vector<Bytes> all(kKinds);
  for (uint32_t kind = 0; kind < kKinds; ++kind) {
    put(all[kind], kind);
    append(all[kind], records[kind]);
  }
  return all;
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_word};

}  // namespace ferry::fuzz
