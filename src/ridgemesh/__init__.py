"""Serverless messaging mesh for mountain search and rescue."""
