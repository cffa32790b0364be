// Prints the types of the OpenAPI document whose path it is given. `make sdk-types` runs it.
import { readFileSync } from "node:fs";
import openapiTS, { astToString } from "openapi-typescript";
import ts from "typescript";

// The integers that can pass 2^53. The client reads such a one as a bigint.
const wide = /\/(epoch|term|by|min|max|value|max_bytes)$/;

function transform(schema, { path }) {
  if (schema.format !== "int64" || !wide.test(path)) return undefined;
  const kinds = [ts.SyntaxKind.NumberKeyword, ts.SyntaxKind.BigIntKeyword];
  const types = kinds.map((kind) => ts.factory.createKeywordTypeNode(kind));
  if (schema.type.includes("null")) types.push(ts.factory.createLiteralTypeNode(ts.factory.createNull()));
  return ts.factory.createUnionTypeNode(types);
}

// A type called Record would hide TypeScript's own.
const text = readFileSync(process.argv[2], "utf8").replaceAll(/(?<=["/])Record(?=")/g, "RecordItem");
const document = JSON.parse(text);
const options = { transform, rootTypes: true, rootTypesNoSchemaPrefix: true };
const types = await openapiTS({ ...document, paths: {} }, options);
console.log("// The types of the HTTP API. Generated from its OpenAPI document by `make sdk-types`: do not edit.\n");
console.log(astToString(types).trimEnd());
