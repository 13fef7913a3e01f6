#include "import/usd/stubs.h"

#include "base/units.h"
#include "import/tessellation/refined_cage.h"

namespace ferry::usd {
namespace {

// A source costs the cache three entries, and is read whole if any of it is needed.
constexpr uint64_t kMeanRecordsInASource = 64;
constexpr uint64_t kAmpleSourceBytes = 4 * kMegabyte;

// A single texel has no file, and its value is in the material's key.
Stamp with_images(Stamp stamp, const Displacement& displacement) {
  const auto add = [&](const ImageSource& image) {
    if (image.load.stamp() || image.most_texels() > 1) stamp = stamp.with(image.load.stamp());
  };
  add(displacement.image);
  for (const auto& [number, tile] : displacement.tiles) add(tile);
  return stamp;
}

}  // namespace

void Stubs::add(const Record& stub, AssetKey prototype) {
  const Json fields = stub.fields();
  const BlobId digest = id_in(fields["digest"]);
  const bool is_animated = fields["is_animated"].boolean_or(false);
  Group& group = open_[{prototype, is_animated}];
  // A prototype's place is that of whichever instance was read first.
  const uint64_t lot = prototype == 0 ? hash_text(fields["place"].text()) : digest.low;
  const bool is_cut = lot % kMeanRecordsInASource == 0 || group.source.bytes >= kAmpleSourceBytes;
  if (is_cut && !group.digests.empty()) offer(std::exchange(group, {}));
  if (group.digests.empty())
    group.source = {.prototype = prototype, .place = stub.place(), .is_animated = is_animated};

  Heft heft{.bytes = fields["size"].integer(),
            .are_curves = fields["are_curves"].boolean_or(false),
            .is_subdivided = static_cast<bool>(fields["largest_face"]),
            .has_large_face = fields["largest_face"].integer_or(0) > kMostFacePoints};
  for (const Json& key : fields["materials"].elements()) {
    const CagePart& part = parts_->find(key);
    group.parts[key.text()] = &part;
    heft.is_displaced = heft.is_displaced || part.displacement;
  }
  group.digests.push_back(digest);
  group.source.bytes += heft.bytes;
  group.source.memory = max(group.source.memory, min(heft.memory(), work_memory_) + heft.bytes);
}

void Stubs::offer(Group group) {
  MeshSource& source = group.source;
  const BlobId content = BlobId::of(bytes_of(group.digests));
  source.stamp = {content.low | 1, content.low | 1};
  for (const auto& [key, part] : group.parts) {
    if (reads_own_table(*part->material))
      throw BadInput("{}: a stub has a table of primvars", source.place);
    source.materials.push_back(part->material);
    if (part->displacement) source.stamp = with_images(source.stamp, *part->displacement);
  }
  const auto digests = std::make_shared<const std::vector<BlobId>>(std::move(group.digests));
  source.announce = [memos = memos_, digests] { memos->announce(*digests); };
  source.pour = [memos = memos_, parts = parts_, digests, prototype = source.prototype,
                 memory = work_memory_](SceneSink& sink) {
    memos->fetch_announced();
    for (const BlobId& digest : *digests) {
      const Geometry geometry(memos->read(digest), *parts, nullptr);
      geometry.tessellate({min(geometry.memory(), memory), sink.scratch()}, [&](Mesh mesh) {
        sink.add_mesh(std::move(mesh), *geometry.transform(), prototype, geometry.place());
      });
    }
  };
  if (!sink_.defer(source)) declined_.push_back(std::move(source));
}

void Stubs::finish() {
  for (auto& [space, group] : std::exchange(open_, {})) offer(std::move(group));
  for (const MeshSource& source : declined_) source.announce();
  for (const MeshSource& source : declined_) source.pour(sink_);
}

}  // namespace ferry::usd
