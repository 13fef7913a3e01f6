#include "import/gltf/primitive_source.h"

#include <draco/compression/mesh/mesh_edgebreaker_decoder.h>
#include <draco/compression/mesh/mesh_sequential_decoder.h>
#include <draco/core/varint_decoding.h>
#include <draco/metadata/metadata_decoder.h>

namespace ferry::gltf {
namespace {

constexpr std::string_view kExtension = "KHR_draco_mesh_compression";
// With the tables that the library builds as it decodes.
constexpr uint64_t kBytesPerVertex = 256;
constexpr uint64_t kBytesPerFace = 48;
constexpr uint64_t kBytesPerFaceAndAttribute = 20;

// The library makes its tables by the counts at the start of a stream, whatever follows them. This
// is zero if they cannot be read, which the library then finds too.
uint64_t memory_claimed_by(draco::DecoderBuffer buffer) {
  draco::DracoHeader header{};
  if (!draco::PointCloudDecoder::DecodeHeader(&buffer, &header).ok()) return 0;
  const std::pair<int, int> version(header.version_major, header.version_minor);
  buffer.set_bitstream_version(DRACO_BITSTREAM_VERSION(header.version_major, header.version_minor));
  draco::GeometryMetadata metadata;
  if (version >= std::pair(1, 3) && (header.flags & METADATA_FLAG_MASK) != 0 &&
      !draco::MetadataDecoder().DecodeGeometryMetadata(&buffer, &metadata)) {
    return 0;
  }
  const bool is_sequential = header.encoder_method == draco::MESH_SEQUENTIAL_ENCODING;
  const auto next_count = [&]() -> uint64_t {
    uint32_t count = 0;
    const bool is_packed = version >= std::pair(2, is_sequential ? 2 : 0);
    return (is_packed ? draco::DecodeVarint(&count, &buffer) : buffer.Decode(&count)) ? count : 0;
  };
  const auto next_byte = [&]() -> uint64_t {
    uint8_t byte = 0;
    return buffer.Decode(&byte) ? byte : 0;
  };
  if (is_sequential) {
    const uint64_t faces = next_count();
    return max(faces * kBytesPerFace, next_count() * kBytesPerVertex);
  }
  next_byte();  // The kind of traversal.
  if (version < std::pair(2, 2)) next_count();
  const uint64_t vertices = next_count();
  const uint64_t faces = next_count();
  return max(vertices * kBytesPerVertex,
             faces * (kBytesPerFace + next_byte() * kBytesPerFaceAndAttribute));
}

// A stream lists its attributes after its faces, and the library then makes room for them all.
template <typename Method>
class BoundedDecoder final : public Method {
 public:
  explicit BoundedDecoder(std::function<void(uint64_t)> require_room)
      : require_room_(std::move(require_room)) {}

 private:
  bool DecodeAllAttributes() override {
    const draco::PointCloud& points = *this->point_cloud();
    uint64_t bytes = 0;
    for (int i = 0; i < points.num_attributes(); ++i) {
      const draco::PointAttribute& attribute = *points.attribute(i);
      // Each value is also kept as integers, and each point has the index of its value.
      bytes += attribute.byte_stride() + sizeof(int32_t) * (attribute.num_components() + 1);
    }
    require_room_(bytes * points.num_points());
    return Method::DecodeAllAttributes();
  }

  std::function<void(uint64_t)> require_room_;
};

draco::Status decode_mesh(draco::DecoderBuffer& buffer, draco::Mesh& mesh,
                          const std::function<void(uint64_t)>& require_room) {
  require_room(memory_claimed_by(buffer));
  draco::DecoderBuffer start = buffer;
  draco::DracoHeader header{};
  if (auto status = draco::PointCloudDecoder::DecodeHeader(&start, &header); !status.ok())
    return status;
  const draco::DecoderOptions options;
  switch (header.encoder_method) {
    case draco::MESH_SEQUENTIAL_ENCODING:
      return BoundedDecoder<draco::MeshSequentialDecoder>(require_room)
          .Decode(options, &buffer, &mesh);
    case draco::MESH_EDGEBREAKER_ENCODING:
      return BoundedDecoder<draco::MeshEdgebreakerDecoder>(require_room)
          .Decode(options, &buffer, &mesh);
    default: return {draco::Status::DRACO_ERROR, "Unsupported encoding method."};
  }
}

// Draco's value, for every point, as the accessor's type of component.
template <typename Component>
Bytes values_of(const draco::PointAttribute& attribute, uint32_t points, const Json& reference) {
  const auto components = static_cast<size_t>(attribute.num_components());
  Bytes bytes(points * components * sizeof(Component));
  auto* values = reinterpret_cast<Component*>(bytes.data());
  for (draco::PointIndex point(0); point < points; ++point, values += components) {
    const draco::AttributeValueIndex index = attribute.mapped_index(point);
    if (index >= attribute.size() || !attribute.ConvertValue(index, values)) {
      reference.fail("Draco has no value of its accessor's type for point {}", point.value());
    }
  }
  return bytes;
}

}  // namespace

PrimitiveSource::PrimitiveSource(const Document& document, const Json& primitive)
    : document_(document), primitive_(primitive), extension_(primitive.extension(kExtension)) {
  if (!extension_) return;
  const Json positions = primitive["attributes"]["POSITION"].element_of(document["accessors"]);
  if (positions["bufferView"]) return;
  decode(positions);
  for (const std::string& name : extension_["attributes"].keys()) {
    if (const Json reference = primitive["attributes"][name])
      compressed_[reference.integer()] = name;
  }
}

void PrimitiveSource::decode(const Json& positions) {
  const ByteSource view =
      document_.bytes_of_view(extension_["bufferView"].element_of(document_["bufferViews"]));
  const uint64_t vertices = min<uint64_t>(positions["count"].integer(), UINT32_MAX);
  document_.decoded().require_room(extension_, view.size() + vertices * kBytesPerVertex);

  const Bytes compressed = view.read(0, view.size());
  draco::DecoderBuffer buffer;
  buffer.Init(reinterpret_cast<const char*>(compressed.data()), compressed.size());
  try {
    mesh_ = std::make_unique<draco::Mesh>();
    const draco::Status status = decode_mesh(buffer, *mesh_, [&](uint64_t bytes) {
      document_.decoded().require_room(extension_, view.size() + bytes);
    });
    if (!status.ok()) extension_.fail("Draco cannot decode it: {}", status.error_msg_string());
  } catch (const std::bad_alloc&) {
    extension_.fail("Draco cannot decode it: it claims to be larger than memory");
  } catch (const std::length_error&) {
    extension_.fail("Draco cannot decode it: it claims to be larger than memory");
  }
}

PrimitiveSource::~PrimitiveSource() = default;

std::optional<Accessor> PrimitiveSource::indices() const {
  if (!is_compressed()) {
    if (!primitive_["indices"]) return std::nullopt;
    return Accessor(document_, primitive_["indices"], {"SCALAR"});
  }
  std::vector<uint32_t> corners;
  corners.reserve(size_t{3} * mesh_->num_faces());
  for (draco::FaceIndex face(0); face < mesh_->num_faces(); ++face) {
    for (const draco::PointIndex& point : mesh_->face(face)) corners.push_back(point.value());
  }
  return Accessor(extension_, Accessor::kUnsignedInt, 1,
                  document_.decoded().keep(bytes_of(corners), extension_.place()));
}

Accessor PrimitiveSource::accessor(const Json& reference,
                                   std::initializer_list<std::string_view> types) const {
  const auto name = compressed_.find(reference.integer());
  if (name == compressed_.end()) return {document_, reference, types};
  const Json id = extension_["attributes"][name->second];
  const Json json = reference.element_of(document_["accessors"]);
  const uint32_t components = Accessor::components_of(json["type"], types);
  const draco::PointAttribute* attribute = mesh_->GetAttributeByUniqueId(id.integer());
  if (attribute == nullptr || attribute->num_components() != components) {
    id.fail("Draco has no such attribute of {} components", components);
  }
  const auto kept = [&](auto component) {
    const Bytes values = values_of<decltype(component)>(*attribute, mesh_->num_points(), id);
    return Accessor(json, json["componentType"].integer(), components,
                    document_.decoded().keep(values, json.place()));
  };
  switch (json["componentType"].integer()) {
    case Accessor::kByte: return kept(int8_t{});
    case Accessor::kUnsignedByte: return kept(uint8_t{});
    case Accessor::kShort: return kept(int16_t{});
    case Accessor::kUnsignedShort: return kept(uint16_t{});
    case Accessor::kUnsignedInt: return kept(uint32_t{});
    case Accessor::kFloat: return kept(float{});
    default: json["componentType"].fail("is not a component type");
  }
}

}  // namespace ferry::gltf
