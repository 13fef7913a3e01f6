#pragma once

#include <array>
#include <cstdint>

// The records of the blobs that 289be607 wrote. Users keep such blobs, so nothing here may change,
// and nothing here may depend on the rest of Ferry.
namespace ferry::released {

using Float2 = std::array<float, 2>;
using Float3 = std::array<float, 3>;
using Double3 = std::array<double, 3>;

struct Box {
  Float3 lower, upper;
};

struct BvhNode {
  Float3 corner, step;
  uint32_t first_node, first_item;
  std::array<uint8_t, 48> planes;
  std::array<uint8_t, 8> offset, count;
};

struct RegionVertex {
  Float3 position;
  uint32_t normal;
};

struct RegionTriangle {
  std::array<uint32_t, 3> vertices;
  uint32_t surface, index;
};

struct RegionSurface {
  uint64_t mesh;
  uint32_t material, cut_out;
};

struct SurfaceParameters {
  Float3 base_color;
  float metalness, roughness, specular_weight;
  Float3 specular_color;
  float ior, transmission_weight;
  uint32_t thin_walled;
  Float3 diffuse_transmission;
  float coat_weight, coat_roughness, coat_ior, coat_darkening, coat_absorption;
  Float3 emission;
  uint32_t emits_both_sides;
  float diffuse_weight;
};

struct RegionMaterial {
  uint64_t name, object;
  uint32_t first_binding, binding_count;
  SurfaceParameters parameters;
  uint32_t unused;
};

struct SurfaceExtras {
  Float3 sheen_color;
  float sheen_roughness, anisotropy, coat_anisotropy, anisotropy_rotation;
  uint32_t anisotropy_model;
  Float3 coat_color;
};

struct UvTransform {
  Float2 u_axis, v_axis, offset;
};

struct TextureBinding {
  uint64_t texture;
  UvTransform transform;
  float strength;
  uint8_t target;
  uint8_t channel : 4, uv_set : 2, normal_frame : 2;
  uint8_t wrap_u, wrap_v;
};

struct TextureMath {
  Float3 scale, bias;
  uint8_t blend, is_gray, is_black_outside, unused;
};

struct Pose {
  std::array<Float3, 3> to_object;
  Float3 position;
  uint64_t object;
};

struct StoredInstance {
  uint64_t id, prototype;
  Box bounds;
  Pose pose;
};

struct BlobId {
  uint64_t high, low;
};

struct RegionRecord {
  BlobId blob;
  uint64_t bytes;
  uint32_t first_companion, companion_count;
};

struct TextureShape {
  uint32_t width, height, format;
};

struct Asset {
  uint64_t key;
  BlobId blob;
  uint64_t bytes;
  uint32_t kind;
  TextureShape shape;
  uint64_t fingerprint;
};

struct AssetRecord {
  Asset asset;
  uint32_t home, unused;
};

struct EmissiveTriangle {
  uint64_t id;
  std::array<Float3, 3> corners;
  std::array<Float2, 3> uvs;
  Float3 emission;
  float mean_texture;
  uint16_t both_sides, slack;
  uint64_t object;
  TextureBinding texture;
};

struct MapTree {
  uint64_t prototype;
  uint32_t first_node, node_count, first_item, item_count;
};

struct IndexHeader {
  Double3 origin;
  Box bounds;
  uint64_t triangles, instances, instanced_triangles, emissive_triangles;
  uint64_t shot_count;
};

struct WideIndexHeader {
  IndexHeader header;
  double anchor_spacing;
};

struct MaskHeader {
  uint32_t width, height;
};

}  // namespace ferry::released
