#include "bake/source_chunk.h"

#include "bake/numbering.h"
#include "base/formats.h"

namespace ferry {
namespace {

struct ChunkTriangle {
  std::array<uint16_t, 3> vertices;
  uint16_t material;
  uint64_t mesh;
};
static_assert(3 * kMaxChunkItems <= 1 << 16);

struct ChunkInstance {
  StoredInstance instance;
  uint64_t whole_triangles;  // Of its prototype, or zero if that is cut.
};

ChunkInstance chunk_instance(const StoredInstance& instance, const BakedPrototype& prototype) {
  return {instance, prototype.is_cut ? 0 : prototype.triangles};
}

void add_to(BlobId& sum, ByteView record, const BlobId& salt) {
  const BlobId id = BlobId::of(record);
  sum = {sum.high + scramble(id.high + salt.high), sum.low + scramble(id.low + salt.low)};
}

// Moving the origin, or padding a box, may take a coordinate a little further than a source may.
bool is_near(Vec3f point) {
  return is_finite(point) && max_component(abs(point)) <= 4 * kMaxCoordinate;
}

bool is_sound(Vec2f uv) { return is_finite(Vec3f{uv.x, uv.y, 0}); }

bool is_sound(const WholeVertex& whole) {
  return is_near(whole.vertex.position) && is_sound(whole.uv);
}

bool is_sound(const Instance& instance) {
  return instance.id != 0 && instance.prototype != 0 && is_near(instance.bounds.lower) &&
         is_near(instance.bounds.upper) && is_finite(instance.pose.to_object) &&
         is_finite(instance.pose.position) && is_near(instance.excess);
}

void add_materials(std::span<const uint64_t> numbers, const MaterialTable& table,
                   SectionWriter& writer) {
  std::vector<RegionMaterial> materials;
  std::vector<TextureBinding> bindings;
  std::vector<SurfaceExtras> extras;
  std::vector<TextureMath> maths;
  const bool is_extended = std::ranges::any_of(
      numbers, [&](uint64_t number) { return table[static_cast<uint32_t>(number)].is_extended(); });
  for (const uint64_t number : numbers) {
    const BakedMaterial& material = table[static_cast<uint32_t>(number)];
    if (is_extended) material.append_extension(extras, maths);
    const std::vector<TextureBinding> own = material.all_bindings();
    materials.push_back({material.name, material.object, static_cast<uint32_t>(bindings.size()),
                         static_cast<uint32_t>(own.size()), material.parameters});
    bindings.insert(bindings.end(), own.begin(), own.end());
  }
  writer.add(materials);
  writer.add(bindings);
  writer.add(extras);
  writer.add(maths);
}

// Three for each triangle, or none if no triangle has any.
std::vector<Vec2f> second_uvs_of(std::span<const LooseTriangle> triangles) {
  std::vector<Vec2f> uvs;
  if (std::ranges::none_of(triangles, &LooseTriangle::has_second_uvs)) return uvs;
  for (const LooseTriangle& loose : triangles)
    uvs.insert(uvs.end(), loose.second_uvs.begin(), loose.second_uvs.end());
  return uvs;
}

}  // namespace

void ItemDigest::add(const LooseTriangle& triangle, const BakedMaterial& material) {
  LooseTriangle unnumbered = triangle;
  unnumbered.material = 0;
  add_to(sum, used_bytes_of(unnumbered), material.fingerprint);
  bounds.add(box_of(triangle));
  ++triangles;
}

void ItemDigest::add(const Instance& instance, const BakedPrototype& prototype) {
  const ChunkInstance record = chunk_instance(instance, prototype);
  const ByteView excess = bytes_of(std::span(&instance.excess, 1));
  add_to(sum, bytes_of(std::span(&record, 1)),
         instance.excess == Vec3f{} ? BlobId{} : BlobId::of(excess));
  bounds.add(box_of(instance));
  ++instances;
}

void ItemDigest::add(const ItemDigest& other) {
  sum = {sum.high + other.sum.high, sum.low + other.sum.low};
  bounds.add(other.bounds);
  triangles += other.triangles;
  instances += other.instances;
}

Bytes encode_chunk(const Items& items, const Survey& survey) {
  FERRY_ASSERT(items.size() <= kMaxChunkItems);
  Numbering<WholeVertex> vertices(items.triangles.size());
  Numbering<uint64_t> materials(0);
  std::vector<ChunkTriangle> triangles;
  std::vector<uint32_t> indices;
  for (const LooseTriangle& loose : items.triangles) {
    const auto vertex = [&](int k) {
      return static_cast<uint16_t>(vertices({{loose.corners[k], loose.normals[k]}, loose.uvs[k]}));
    };
    triangles.push_back({{vertex(0), vertex(1), vertex(2)},
                         static_cast<uint16_t>(materials(loose.material)),
                         loose.mesh});
    indices.push_back(loose.index);
  }
  if (std::ranges::all_of(indices, [](uint32_t i) { return i == kUnnumbered; })) indices.clear();
  std::vector<ChunkInstance> instances;
  std::vector<Vec3f> excesses;
  for (const Instance& instance : items.instances) {
    excesses.push_back(instance.excess);
    instances.push_back(chunk_instance(instance, survey.find(instance.prototype)->baked));
  }

  SectionWriter writer(kChunkTag);
  add_materials(materials.records(), survey.materials, writer);
  writer.add(vertices.records());
  writer.add(triangles);
  writer.add(indices);
  writer.add(second_uvs_of(items.triangles));
  writer.add(instances);
  if (has_excess(excesses)) writer.add(excesses);
  return std::move(writer).finish();
}

Items ChunkDecoder::decode(ByteView chunk) {
  SectionReader reader(chunk, kChunkTag, "a chunk of the source");
  return {read_triangles(reader), read_instances(reader)};
}

std::vector<uint32_t> ChunkDecoder::read_materials(SectionReader& reader) {
  const auto materials = reader.next<RegionMaterial>();
  const auto bindings = reader.next<TextureBinding>();
  const auto extras = reader.next<SurfaceExtras>();
  const auto maths = reader.next<TextureMath>();
  reader.require(
      extras.empty() || (extras.size() == materials.size() && maths.size() == bindings.size()),
      "its materials and their extras differ in number");
  std::vector<uint32_t> numbers;
  for (size_t i = 0; i < materials.size(); ++i) {
    const RegionMaterial& material = materials[i];
    reader.require(material.binding_count <= Material::kMaxBindings &&
                       size_t{material.first_binding} + material.binding_count <= bindings.size(),
                   "a material's textures are not there");
    const auto own = [&]<typename T>(std::span<const T> all) {
      all = all.subspan(material.first_binding, material.binding_count);
      return std::vector<T>(all.begin(), all.end());
    };
    Material source{"", material.parameters, own(bindings)};
    if (!extras.empty()) {
      source.maths = own(maths);
      source.extras = extras[i];
    }
    numbers.push_back(
        materials_.intern({material.name, material.object, source, "a material"}).number);
    reader.require(has_room(), "it has too many materials");
  }
  return numbers;
}

std::vector<LooseTriangle> ChunkDecoder::read_triangles(SectionReader& reader) {
  const std::vector<uint32_t> materials = read_materials(reader);
  const auto vertices = reader.next<WholeVertex>();
  const auto records = reader.next<ChunkTriangle>();
  const auto indices = reader.next<uint32_t>();
  const auto second_uvs = reader.next<Vec2f>();
  reader.require(records.size() <= kMaxChunkItems &&
                     (indices.empty() || indices.size() == records.size()) &&
                     (second_uvs.empty() || second_uvs.size() == 3 * records.size()),
                 "it has too many triangles");
  for (const WholeVertex& whole : vertices) reader.require(is_sound(whole), "a vertex is wild");
  for (const Vec2f uv : second_uvs) reader.require(is_sound(uv), "a vertex is wild");

  std::vector<LooseTriangle> triangles(records.size());
  for (size_t i = 0; i < records.size(); ++i) {
    const ChunkTriangle& record = records[i];
    reader.require(
        std::ranges::max(record.vertices) < vertices.size() && record.material < materials.size(),
        "a triangle names what is not there");
    LooseTriangle& triangle = triangles[i];
    for (int corner = 0; corner < 3; ++corner) {
      const WholeVertex& whole = vertices[record.vertices[corner]];
      triangle.corners[corner] = whole.vertex.position;
      triangle.normals[corner] = whole.vertex.normal;
      triangle.uvs[corner] = whole.uv;
      if (!second_uvs.empty()) triangle.second_uvs[corner] = second_uvs[3 * i + corner];
    }
    triangle.index = indices.empty() ? kUnnumbered : indices[i];
    triangle.material = materials[record.material];
    triangle.mesh = record.mesh;
    digest_.add(triangle, materials_[triangle.material]);
  }
  return triangles;
}

std::vector<Instance> ChunkDecoder::read_instances(SectionReader& reader) {
  std::vector<Instance> instances;
  const auto records = reader.next<ChunkInstance>();
  const auto excesses = reader.at_end() ? std::span<const Vec3f>() : reader.next<Vec3f>();
  reader.require(excesses.empty() || excesses.size() == records.size(),
                 "its instances and their excesses differ in number");
  for (const auto& [stored, triangles] : records) {
    const Instance instance{stored, excesses.empty() ? Vec3f{} : excesses[instances.size()]};
    const BakedPrototype& prototype =
        prototypes_
            .try_emplace(instance.prototype,
                         BakedPrototype{.triangles = triangles, .is_cut = triangles == 0})
            .first->second;
    reader.require(is_sound(instance) && has_room() && instances.size() < kMaxChunkItems,
                   "an instance makes no sense");
    instances.push_back(instance);
    digest_.add(instance, prototype);
  }
  return instances;
}

}  // namespace ferry
