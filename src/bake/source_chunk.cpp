#include "bake/source_chunk.h"

#include "bake/network_list.h"
#include "bake/numbering.h"
#include "base/formats.h"
#include "scene/region.h"

namespace ferry {
namespace {

template <typename Stored>
struct ChunkInstance {
  Stored instance;
  uint64_t whole_triangles;  // Of its prototype, or zero if that is cut.
};

template <typename Stored>
ChunkInstance<Stored> chunk_instance(const Stored& instance, const BakedPrototype& prototype) {
  return {instance, prototype.is_cut ? 0 : prototype.weight()};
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
  std::vector<RegionNetwork> networks;
  std::vector<ProgramStep> steps;
  NetworkList list;
  const bool is_extended = std::ranges::any_of(
      numbers, [&](uint64_t number) { return table[static_cast<uint32_t>(number)].is_extended(); });
  for (const uint64_t number : numbers) {
    const BakedMaterial& material = table[static_cast<uint32_t>(number)];
    if (is_extended) material.append_extension(extras, maths);
    const std::vector<TextureBinding> own = material.all_bindings();
    materials.push_back({material.name, material.object, static_cast<uint32_t>(bindings.size()),
                         static_cast<uint32_t>(own.size()), material.parameters,
                         list.add(material.network, networks, steps)});
    bindings.insert(bindings.end(), own.begin(), own.end());
  }
  writer.add(materials);
  writer.add(bindings);
  writer.add(extras);
  writer.add(maths);
  writer.add(networks);
  writer.add(steps);
}

}  // namespace

void ItemDigest::add_item(ByteView record, const BlobId& salt, const Box& box) {
  const BlobId id = BlobId::of(record);
  sum = {sum.high + scramble(id.high + salt.high), sum.low + scramble(id.low + salt.low)};
  bounds.add(box);
}

void ItemDigest::add(const Instance& instance, const BakedPrototype& prototype) {
  const auto record = chunk_instance<StoredInstance>(instance, prototype);
  const ByteView excess = bytes_of(std::span(&instance.excess, 1));
  add_item(bytes_of(std::span(&record, 1)),
           instance.excess == Vec3f{} ? BlobId{} : BlobId::of(excess), box_of(instance));
  ++counts.of<Instance>();
}

void ItemDigest::add(const MovingInstance& instance, const BakedPrototype& prototype) {
  const auto record = chunk_instance(instance, prototype);
  add_item(bytes_of(std::span(&record, 1)), {}, box_of(instance));
  ++counts.of<MovingInstance>();
}

void ItemDigest::add(const ItemDigest& other) {
  sum = {sum.high + other.sum.high, sum.low + other.sum.low};
  bounds.add(other.bounds);
  std::ranges::transform(counts.each, other.counts.each, counts.each.begin(), std::plus());
}

Bytes encode_chunk(const Items& items, const Survey& survey) {
  FERRY_ASSERT(items.size() <= kMaxChunkItems);
  Numbering<uint64_t> materials(0);
  LoosePrimitives::for_each([&]<typename T>() {
    for (const T& primitive : items.of<T>()) materials(primitive.material);
  });
  std::vector<ChunkInstance<StoredInstance>> instances;
  std::vector<Vec3f> excesses;
  for (const Instance& instance : items.of<Instance>()) {
    excesses.push_back(instance.excess);
    instances.push_back(
        chunk_instance<StoredInstance>(instance, survey.find(instance.prototype)->baked));
  }
  std::vector<ChunkInstance<MovingInstance>> moving;
  for (const MovingInstance& instance : items.of<MovingInstance>())
    moving.push_back(chunk_instance(instance, survey.find(instance.prototype)->baked));

  SectionWriter writer(kChunkTag);
  add_materials(materials.records(), survey.materials, writer);
  LoosePrimitives::for_each([&]<typename T>() { write_chunk(items.of<T>(), materials, writer); });
  writer.add(moving);
  writer.add(instances);
  if (std::ranges::count(excesses, Vec3f{}) < std::ssize(excesses)) writer.add(excesses);
  return std::move(writer).finish();
}

Items ChunkDecoder::decode(ByteView chunk) {
  SectionReader reader(chunk, kChunkTag, "a chunk of the source");
  const std::vector<uint32_t> materials = read_materials(reader);
  Items items;
  LoosePrimitives::for_each([&]<typename T>() {
    read_chunk(reader, items.of<T>());
    for (T& primitive : items.of<T>()) {
      reader.require(primitive.material < materials.size(), "a primitive's material is not there");
      primitive.material = materials[primitive.material];
      digest_.add(primitive, materials_[primitive.material]);
    }
  });
  items.of<MovingInstance>() = read_moving_instances(reader);
  items.of<Instance>() = read_instances(reader);
  return items;
}

std::vector<uint32_t> ChunkDecoder::read_materials(SectionReader& reader) {
  const auto materials = reader.next<RegionMaterial>();
  const auto bindings = reader.next<TextureBinding>();
  const auto extras = reader.next<SurfaceExtras>();
  const auto maths = reader.next<TextureMath>();
  const auto networks = reader.next<RegionNetwork>();
  const auto steps = reader.next<ProgramStep>();
  std::map<StepRange, std::shared_ptr<const Program>> programs;
  size_t listed_steps = 0;
  const auto program_of = [&](StepRange range) {
    if (range.count > 0 && !programs.contains(range)) {
      listed_steps += range.count;
      reader.require(listed_steps <= steps.size() && range.facts_among(steps),
                     "a shading network makes no sense");
      const std::span<const ProgramStep> own = range.among(steps);
      programs[range] = shared(Program({own.begin(), own.end()}));
    }
    return programs[range];
  };
  reader.require(
      extras.empty() || (extras.size() == materials.size() && maths.size() == bindings.size()),
      "its materials and their extras differ in number");
  std::vector<uint32_t> numbers;
  for (size_t i = 0; i < materials.size(); ++i) {
    const RegionMaterial& material = materials[i];
    reader.require(material.binding_count <= Material::kMaxBindings + ProgramFacts::kMostLookups &&
                       material.network <= networks.size() &&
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
    if (material.network != 0) {
      const RegionNetwork& network = networks[material.network - 1];
      source.network = {program_of(network.program), program_of(network.cut_out), network.space};
    }
    numbers.push_back(
        materials_.intern({material.name, material.object, source, "a material"}).number);
    reader.require(has_room(), "it has too many materials");
  }
  return numbers;
}

std::shared_ptr<const Program> ChunkDecoder::shared(Program program) {
  std::shared_ptr<const Program>& known = programs_[program.hash()];
  if (!known) known = std::make_shared<const Program>(std::move(program));
  return known;
}

const BakedPrototype& ChunkDecoder::note_prototype(AssetKey key, uint64_t whole_triangles) {
  const BakedPrototype prototype{.triangles = whole_triangles, .is_cut = whole_triangles == 0};
  return prototypes_.try_emplace(key, prototype).first->second;
}

std::vector<MovingInstance> ChunkDecoder::read_moving_instances(SectionReader& reader) {
  std::vector<MovingInstance> instances;
  for (const auto& [instance, triangles] : reader.next<ChunkInstance<MovingInstance>>()) {
    const BakedPrototype& prototype = note_prototype(instance.prototype, triangles);
    const InstanceMotion& motion = instance.motion;
    reader.require(is_sound(instance) && motion.change.is_sound() && !motion.bounds.from.empty() &&
                       !motion.bounds.to.empty() && motion.bounds.swept() == instance.bounds &&
                       has_room() && instances.size() < kMaxChunkItems,
                   "an instance makes no sense");
    instances.push_back(instance);
    digest_.add(instance, prototype);
  }
  return instances;
}

std::vector<Instance> ChunkDecoder::read_instances(SectionReader& reader) {
  std::vector<Instance> instances;
  const auto records = reader.next<ChunkInstance<StoredInstance>>();
  std::span<const Vec3f> excesses;
  reader.read_optional(excesses);
  reader.require(excesses.empty() || excesses.size() == records.size(),
                 "its instances and their excesses differ in number");
  for (const auto& [stored, triangles] : records) {
    const Instance instance{stored, excesses.empty() ? Vec3f{} : excesses[instances.size()]};
    const BakedPrototype& prototype = note_prototype(instance.prototype, triangles);
    reader.require(is_sound(instance) && has_room() && instances.size() < kMaxChunkItems,
                   "an instance makes no sense");
    instances.push_back(instance);
    digest_.add(instance, prototype);
  }
  return instances;
}

}  // namespace ferry
